# A backup's copy of hard links shared its lock

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** While a copy by `cp -al` was restored, backups to the original failed.

**Cause:** `.lock` was one file in both directories.

**Fix:** If it has several links, each directory locks only the byte at its own inode number. Replacing the file was rejected, because two
processes could then lock different files of one directory.

**Test:** `FileDiskTest.locksACopyOfHardLinksIndependentlyOfItsOriginal`.
