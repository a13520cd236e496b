# The console said "Saved" for fields that it had dropped

**Found by** an independent tester of the console, a model.

**How it showed.** A number and a profile were typed for a SIM in stock, and Activate stored neither. A swap dropped them too.

**Cause.** Those buttons sent their own change, and ignored the form.

**Fix.** Activate and Put into stock save the form with the status, in one write. A swap is not begun from an edited form.

**Cost.** An edit before a swap takes one more press.

**Test.** `ConsoleChangesTest`, in Chromium.
