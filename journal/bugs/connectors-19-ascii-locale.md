# The CLI corrupted text with no locale

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** With no `LANG`, `queue=Kündigung` was stored with U+FFFD.
- **Cause:** The JVM decodes arguments and encodes its output by the locale.
- **Fix:** The launcher replaces an ASCII locale with `C.UTF-8`. The CLI refuses an argument that it could not decode, and always prints UTF-8.
- **Test:** `launcher.test.ts` and `CommandLineTest.rejectsUndecodableArgumentsAndPrintsUtf8InAnAsciiLocale`.
