# SIGTERM cuts a snapshot short with status 200 (open)

- **Found by:** an independent test of the cluster (a model).
- **Open:** No fix was tried, and no test shows it.
