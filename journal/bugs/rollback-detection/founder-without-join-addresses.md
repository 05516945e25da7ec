# Founders without another node in `--join` served an old disk

**Found by** an independent, model-run test.

**How it showed.** A founder rebooted in isolation from a disk that predated its peers. It counted 10 of 100 points, and acknowledged 66 writes that the cluster never had.

**Cause.** Only the admission of the first peer required another node in `--join`. That missed founders that had grown under an earlier release or had lost the setting since, and it exempted loopback.

**Fix.** Off loopback, a founder with peers does not start without another join address, and prints the line to add. On loopback, it
creates an empty file in `/var/tmp` instead, and waits after a reboot if its map lacks that peer. [The decision](../../decisions/founding.md#evidence-of-the-first-peer) has the options and what remains.

Two log messages about such waits advised `--assume-current-disk`, which would have turned the wait into the loss. They no longer do.

**Cost.** An upgrade step for those founders, and one empty file per loopback cluster that grows without `--join`.

**Tests.** `founder_with_a_network_address_and_peers_starts_only_with_another_join_address`, and `consensus/old_loopback_founder.py`.
