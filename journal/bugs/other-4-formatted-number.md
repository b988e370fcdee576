# The Calls page found no formatted number

- **Found by:** an independent test of the console (a model).
- **Symptom:** `+1 (202) 555-0177` matched no live call.
- **Cause:** A snapshot's `search` compared the text with normalized numbers.
- **Fix:** It also compares the text without punctuation.
- **Test:** `CallSearchTest.ignoresThePunctuationOfAPhoneNumber`, and `console.test.ts`.
