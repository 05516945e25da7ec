# The console showed an outage as good service

**Found by** an independent, model-run test of the console in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| While all searches got 503, p50 "improved" from 3.3 to 0.4 ms | The histogram has every outcome, and the chart drew no failures | A quantile that the failures reach is "failed", and bars show their share |
| "0.0 failures/s" while every search timed out | `cancelled` was not counted, and status 408 was a client error | Both count |
| Green for 15 s while the serving node was paused | Only the request's timeout marked the page | A timer of 5 s does, as does a hidden tab |
| An unbroken line across that pause | Any two scrapes made a sample | A longer interval is a gap |
| A dead node in maintenance looked as before | A node had one state | It has all those of `liveshard nodes` |
| No sign of a conflict between clusters, or of a wait | The page ignored those fields | It lists them below the summary |
| `म\u{947}रा` in events | `{:?}` escapes combining marks | `escape_debug` keeps them |

Limiting the histogram to successes was not built: it would change a documented metric, and hide slow timeouts from Prometheus.

**Cost.** `liveshard_requests_total` counts status 408 as `cancelled`. A node that needs over 3 s for its overview has no chart.

**Tests.** The first five of `tests/browser/test_console_failures.py` fail without the fix. Four of them use generated responses.

An independent check then found that fast failures of 40% of the searches still lowered p50 from 8 to 0.8 ms. A quantile now skips as many of the
fastest requests as have failed (`test_fast_failures_do_not_lower_the_median`).
