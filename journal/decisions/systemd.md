# The systemd unit

`systemd-analyze verify` checks only syntax. So the archive was installed as the manual says in a minimal Debian 12 (systemd 252, booted with
`systemd-nspawn`), with three switch nodes and a gateway on TLS.

| Step | Result | Change |
| --- | --- | --- |
| Run `callswitch` | Not found | The manual links it into `/usr/local/bin` |
| Start | Ready in 6-11 s on a busy machine | |
| `systemctl stop` | Status 0 after 0.3 s; its shards and calls moved to its peers | |
| SIGKILL | One restart; ready after 8-12 s | |
| An unknown key in `node.yaml` | An endless restart loop | A configuration error exits with 2, which the unit does not restart |
| `systemd-analyze security` | 7.7, "exposed" | 1.5 with no capabilities and a system call filter; the steps above passed again |

`LimitNOFILE` was not confirmed, because the container's own limit was 20,000.

`Type=notify` was not built. A node is ready only with a majority of its peers, so `systemctl start` would time out on the first machine of a new
cluster. `MemoryDenyWriteExecute` is omitted because a JIT compiler needs writable code.
