# From the repository root: docker build --file packaging/Dockerfile --tag liveshard .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package liveshard

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner 10001 --group 10001 /var/lib/liveshard
COPY --from=build /source/target/release/liveshard /usr/local/bin/
USER 10001:10001
ENV LIVESHARD_DATA_DIR=/var/lib/liveshard/data \
    LIVESHARD_HTTP_ADDR=0.0.0.0:6333 \
    LIVESHARD_GRPC_ADDR=0.0.0.0:6334
VOLUME /var/lib/liveshard
EXPOSE 6333 6334 6335
ENTRYPOINT ["liveshard"]
# A single node needs --bootstrap. A new cluster needs --join on each node, and one `liveshard init`.
CMD ["serve"]
