# Work that was not shipped

These entries record a redesign of searches, placement and transfer pacing for wide clusters, made on top of 0.2.0. It was
withdrawn: on nodes with one busy CPU, it broke the bound on read latency during transfers (G3) in 11 of 27 runs, by up to 30 times.
Its code and the commits that the entries name are not in this repository. An entry that shares its name with one in `../decisions/`
has only the sections that the work changed.

Five of its fixes apply to 0.2.0 and were kept: the listen backlog, the permit of an index build, the overload limit after an
idle period, the limit on running exact searches, and the join that is logged but not cached.

