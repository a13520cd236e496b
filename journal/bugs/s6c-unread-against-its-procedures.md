# S6c has not been read against the procedures of TS 29.338 (open)

**Found by.** A reader of `reading-s6a.md`, where the same reading of S6a found about twenty wrong answers.

**State.** Tried again: further searches found neighbouring specifications, and stored pages of this one that end before the HSS's behaviour in 5.2.1.3. No wrong answer is known, so no test can show one. The message formats are checked against TS 29.338.

**Since then** an independent tester, a model, found V19.3.0's grammars and tables, and [five wrong answers](../reports-and-alerts.md) by them. Those are fixed, and we went through every row for the SRA, the RDA and the ALR.
The two clauses on the HSS's own behaviour, 5.2.1.3 and 5.2.3.3, are still unread but for a few quoted sentences.
