# Unread HTTP/2 responses held the memory budget

**Found by** an independent, model-run test of extreme requests.

**Symptom.** A client that read its socket but extended no window kept 669 MiB reserved, and other clients got 429.

**Cause.** Only expensive responses had a timeout. The others waited in `h2`, where `TCP_USER_TIMEOUT` does not see them.

**Fix.** A connection with a chunk that has waited for `body_timeout` gets `GOAWAY`, and is closed after the same time again, so that
the other calls of a proxy can finish.

**Cost.** The memory returns after two to three times `body_timeout`. A call on that connection that lasts longer is cut off too.

**Test.** `response_without_a_flow_control_window_times_out`.
