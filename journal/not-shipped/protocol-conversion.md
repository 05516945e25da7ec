# Converting two protocols into one model

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## gRPC responses

A returned payload was parsed into a JSON tree, converted into the hash maps of the generated messages, and walked again
for its lengths and its bytes. Since `f08ea2c`, one pass transcodes the stored text. A payload of five
fields takes 0.30 to 0.37 µs instead of 1.07 to 1.32, in the fastest batches of three alternating runs on a loaded machine.

Afterwards the front end took 9% of a search on six nodes: `h2` 3.9%, and axum, prost, header maps and our own code about
1% each. Replacing axum and tonic could save at most 1.5%, so it was not tried.
