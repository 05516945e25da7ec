# A large entry on a slow link deposed all leaders

Found by an independent, model-run test of consensus in release 0.2.0.

**Symptom.** At 100 Mbit/s, an upsert of 30 MB ended with 504 after 25 s, and writes to another collection took up to 13 s.

**Cause.** All groups share one ordered connection per peer, and an entry was one frame. Every group's audit probes waited behind it.

**Fix.** From cluster version 3, a large frame is sent in fragments of 64 KiB, in turn with other frames. Raft needs the order
within a group, or a probe would overtake the entry and cause it to be sent again. So each receiving replica has a stream, which
its later messages join while it has unsent ones. The group's own probes then still wait, so each audit also exchanges a
`BacklogProbe` for those streams. `TCP_NOTSENT_LOWAT` keeps the queue in the process, where frames can overtake it.

Excusing every audit while a connection carries much data was simpler. Under a steady bulk load it would have disabled the audits.

**Tests.** `large_entry_on_a_slow_link_commits_and_delays_no_other_group`, `stream_keeps_its_order_and_follows_earlier_messages`.

The first draft of the writer let a fragment overtake an earlier small frame of its group; reading found that. The test failed with
the fix too, and its latency was then cut from 60 ms to 20 ms. That hid [two more bugs](failovers-on-distant-links.md), and is undone.

**Cost.** Frames above 64 KiB are copied once more on each side. Clusters before version 3 keep the bug.
