# Certificate renewal reinstalled a retired authority

**Found by:** an independent test of the operator's tools (a model).

**Symptom:** After a change of authority, `renew-certificates` replaced every `tls/ca.pem` with the old one.

**Cause:** It copied `ca/ca.pem` whenever the key in `ca/` existed, as did `add-node` and `add-trunk`.

**Fix:** They copy the `tls/ca.pem` beside `cluster.json`, and use that key only while its authority is in the file.

**Test:** `ClusterInitializerTest.issuesNoCertificateFromARetiredAuthority` and `keepsBothAuthoritiesInARenewalDuringAChangeOfAuthority`.
