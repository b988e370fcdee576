# A Java filter of about 900 agent ids fails (open)

- **Found by:** an independent test of the SDKs (a model).
- **Open:** No fix was tried, and no test shows it.
