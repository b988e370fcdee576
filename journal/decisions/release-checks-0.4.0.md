# The checks of release 0.4.0

**Problem.** Each change had its own tests, but nothing had run the 210 black-box scripts of earlier bugs and reports against all of them together.
This records those runs, the upgrade and the distribution. All ran on 5 to 11 cores of a busy machine, so they say nothing about latency.

## The scripts of earlier bugs

A short-lived cluster spends most of its CPU time on compiling. So the nodes ran with `-XX:TieredStopAtLevel=1` and the ahead-of-time cache, and new failures of the first pass ran again with
the default options. Four scripts at once on six cores finished sooner than six: the idle work of that many clusters took the cores, and some did not start in 120 s.

| Commit | Scripts | Right | Others |
| --- | --- | --- | --- |
| `88cfdbc0`; the reruns and the two at peak load on `5b7ac32a` | 210 | 194, of which 12 in a rerun | 16, in the last table |
| `78e96213` | 148 | 143 | 5: `signals-1`, and scripts of the last table. Time ran out before the other 62, which include the slowest ones and nearly all of those of the SDKs and examples. |

They found one bug: [a rebuilt node kept healthy shards offline](../bugs/operator-14b-leader-without-placement.md). `calls-3`, `recovery-3` and `sdks-2`, `-3` and `-5` missed a time limit once, and passed unchanged.

| Adapted | Why |
| --- | --- |
| The scripted trunk of `signals` and `defaults` | `TrunkClient` moved to another package, and a call needs a known trunk |
| `calls-11`, `limits-2`, `limits-8` | They add their trunk first. `calls-11` also waits 0.5 s after its kill, because a leg that is created at once can go to the killed instance. |
| `limits-3` | It reads a metric before its load starts. During the first burst, that read got no answer. |
| `recovery-9` | It replaces a key of 0.1.0, as the changelog says |
| `delivery-3` | It opens its 9,900 streams on eight threads. A gateway with many streams needs about 18 ms to answer each, so one thread missed the script's 170 s. |
| `defaults-3`, `sdks-11` | They read `bill.corrected`, and use the manual's current snippet |
| `signals-1` | It counts only the keys that precede a call's deadline. Unchanged, it once reported 5 calls with no key. In two adapted runs, the keys came from 3.2 s before that deadline to 1.9 s after it, and exactly the earlier ones were saved. The failed run did not record those times. |
| Two reports | They pass `--site` and `handlerTimeoutMs` |

| Still not right | Status |
| --- | --- |
| `recovery-7`, `recovery-J20`, `signals-J7` (two) | Known issues, as in 0.3.0. Both retries of J7 now get 410, and do not run again. |
| `signals-4`, `signals-J8`, `history-10`, `consumers-J31`, `operator-4` | Limits that the manual states. The script of J8 reads no correction. |
| `calls-12`, `signals-2` (two), `consumers-6` | Their set-up fails, as in 0.3.0 |
| `sdks-10`, one of `consumers-19` | They need an SDK to work with a server of 0.1.0 |
| The full socket of `consumers-19` | Right on `78e96213` |

## Upgrades and compatibility

- On `78e96213`, the audit's rolling upgrade passed under load and kills, with the Java SDK, TypeScript SDK and trunk of 0.3.0. The stored clusters of 0.1.0, 0.2.0 and 0.3.0 opened whole, and the backups of the last two restored.
- The tests of 0.3.0 ran against servers from half an hour before that commit. All 55 selected tests of its TypeScript SDK and 32 of its examples passed. Three of its API contract failed: a posted key needs `sequence`
  after a masking, which is an upgrade step; any token may read its own tenant; and a bug that a test expected is fixed.
- A comparison of the Java SDK's classes found two records with further components, now an upgrade step, and three changes in classes that the manual never named. No TypeScript export, configuration key of 0.3.0's manual or CLI option is gone.

## The distribution

On a new clone of `78e96213`, the README's first call and `demo` passed. From its archive, outside the checkout, `shift-change` passed every check with 2.3 million events. It missed its two latency limits there,
with a p99 of 278 ms and a generator that was 132 ms late.

196 variants of eight kinds of configuration and secret file, as editors save them, gave no silent misread. The error for a non-breaking space did not name its cause, and now does.
