# One harness for the scripts of known issues

**Problem.** `tests/known_issues` had six harnesses and three links to them. Each started nodes, sent requests and polled in its own
way: `wait_until` raised in two and returned a boolean in four. A new script had to choose a directory for its features.

**Decision.** One package, `harness`, on `httpx`. Scripts run as modules, so they need neither links nor changes of `sys.path`.

| Topic | Options | Choice |
| --- | --- | --- |
| Telling nodes apart in packet rules | A group id and the output hook, or a user id that selects a source address and the input hook | The user id. It also drops responses, the sender sees no local error, and it identifies the boot record |
| Founding | Sequential, with peer ids in order, or concurrent, with all peers in `--join` | Both, because scripts depend on either property |
| CPUs of a node | Three, or all of the script's four | At most four |
| Power cuts, frozen disks, Qdrant | Port or delete | Deleted, since no script used them |

**Check.** A script that passes proves little about its port, so both versions also ran on releases that have the bugs.

- All 50 listed scripts gave equal exit statuses on the current build.
- Of the 13 scripts whose bugs were fixed after 0.3.0, 12 show them there. `orphan_is_not_exported` needs cluster version 4.
- Of the 30 older ones, 16 show their bugs on 0.2.0. The other 14 pass or cannot run there, with either harness.

**What went wrong.** The port of `migration_update_reverts_write` shared one state file between two clusters. It passed on the
current build, and only the run on 0.3.0 revealed it. `parsed_payloads_crash_loop` missed its bug once on a loaded machine, and then
showed it in five of five runs with each harness.
