# S6c has not been read against the procedures of TS 29.338 (open)

**Found by.** A reader of `reading-s6a.md`, where the same reading of S6a found about twenty wrong answers.

**State.** Tried again: further searches found neighbouring specifications, and stored pages of this one that end before the HSS's behaviour in 5.2.1.3. No wrong answer is known, so no test can show one. The message formats are checked against TS 29.338.
