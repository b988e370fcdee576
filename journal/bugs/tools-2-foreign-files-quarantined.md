# A new node moved other programs' files into its quarantine

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** A node whose `data_dir` held other files took it for a corrupt directory, and moved everything.

**Cause:** Every name but `quarantine` counted as the node's data.

**Fix:** Only a node's own names are data. A directory with no identity and another visible file is refused unchanged, since even its
`history` or `snapshots` may be foreign. One that holds nothing but such names cannot be told from a damaged directory.

**Test:** `CorruptionTest.refusesDirectoryWithForeignFilesAndNoIdentity` and `quarantinesOnlyTheFilesOfTheNode`.
