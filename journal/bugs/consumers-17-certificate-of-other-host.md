# A reload accepted another host's certificate

- **Found by:** an independent test of consumers (a model).
- **Symptom:** New connections failed their host check, and no metric showed it.
- **Cause:** A reload checked no name.
- **Fix:** A new certificate must share a name with the one in use. The node cannot know every name by which clients reach it.
- **First attempt:** It counted `localhost`, which every generated certificate has. An independent test of the fix (a model) found that.
- **Cost:** A change of all of a node's names needs a restart.
- **Test:** `ProvidedCertificateTest.keepsItsCertificateWhenTheNewOneIsForAnotherHost`
