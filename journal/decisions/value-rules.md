# Correcting how filters read values

## Problem

Release 0.1.0 did not read `2024-03-01 12:00:00 UTC` as a datetime, rounded integer bounds above 2^53, and
compared UUIDs as written under a `uuid` index. A delete by such a filter removed the wrong points. Three
things depend on the old rules: the filters in log entries, which every replica evaluates again; stored
field indexes; and the 0.1.0 nodes of a cluster that is being upgraded.

## Log entries and peer requests

| Option | Assessment |
| --- | --- |
| Change the existing predicates | Not built. Replicas of different releases diverge, and so does a replay of an old log. |
| Select the rules by the node's cluster version at apply | Not built. Nodes learn the version at different log indexes. |
| A new log command and a new RPC for each request with a filter | Not built. It duplicates most read and write messages. |
| New `Predicate` variants, selected by the coordinator | Chosen. A filter carries its own meaning, as it already did for text parameters. |

In cluster version 1 the coordinator sends the old variants, so filters, facets and groups keep the old
results. `order_by` and formulas have no variant: they only gain values that were omitted or rejected, and
a node includes those as soon as it runs the new release. A range whose bounds are below 2^53 stays
`Predicate::Range`, because rounding a stored integer cannot change its result.

## Stored indexes

| Option | Assessment |
| --- | --- |
| Drop and rebuild at the first start | Not built. Each filter on the field scans payloads meanwhile, also if no value is affected. |
| Rebuild when the cluster version rises | Not built. All replicas lose the index at the same time. |
| Leave each non-canonical UUID unindexed | Not built. A collection of uppercase UUIDs would never have an index. |
| Mark each row whose terms hold under only one set of rules | Chosen. One index serves both, and leaves a row to its payload under the other rules. |

A row of a version 1 file is outdated if it might now have other terms. In an integer, float or datetime
index, those are only the rows that were already partial, so a field without such values needs no conversion.
A uuid index holds hashes, so all its rows are outdated. A background job extracts them again from the
node's start, while the old predicates still use the index. Its duration on a large shard was not measured.

In cluster version 1, a node writes version 1 files, in which a row with new terms is partial. A timestamp
does not show which form it came from, so such a row keeps all its timestamps; without them, `order_by` on
a 0.1.0 node would omit the row's other values. A 0.1.0 node that copies the file therefore gives the
corrected answer for those rows. Its log entries have the same effect as elsewhere, since apply uses no index.

[mixed-release-datetimes.md](../bugs/upgrades/mixed-release-datetimes.md) replaces these rules for timestamps and for `order_by`.

## Comparison with Qdrant 1.18.3

`tools/compare_filters.py --seed 4` sends 48,024 requests to both servers. It finds 7,274 differing results
that `docs/compatibility.md` does not list with release 0.1.0, and none now.

- The first fix came from reading Qdrant's parser, and missed `" 2024-03-01"`: the old parser replaced the
  leading space with `T`. The first comparison found it.
- Qdrant omitted one of the values `[0.0, 5e-324]` in `order_by`. The guess that it merges nearly equal values
  was wrong. Other seeds showed that it merges any consecutive results of one point.
- Accepting every result that equals Qdrant's without an index would explain most differences in one rule.
  It would also have accepted the UUID fault, so each rule names its conditions and values instead.
- Most listed differences are cases in which an index changes Qdrant's own result. They were not copied,
  because creating an index would then change what a delete removes.
- Seeds 1, 2, 3 and 5 each found further rare differences, so more seeds may find others.
