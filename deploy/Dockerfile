# An image of any Loom application: its one binary on a base with no shell. From the application's folder:
#
#   docker build -f PATH/TO/Dockerfile --build-arg BINARY=emberfall -t emberfall .

FROM rust:1.95-bookworm AS build
ARG BINARY
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/source/target \
    cargo build --release --locked --workspace --bin "${BINARY:?name the binary with --build-arg BINARY=NAME}" \
    && strip --strip-debug -o /application "target/release/$BINARY" \
    && mkdir /empty

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /application /usr/local/bin/application
# A new volume takes its owner from the folder that it is mounted on.
COPY --from=build --chown=65532:65532 /empty /var/lib/loom
COPY --from=build --chown=65532:65532 /empty /etc/loom/keys
USER 65532:65532
ENV LOOM_DATA=/var/lib/loom/data LOOM_LISTEN=0.0.0.0:7700 LOOM_PEER_LISTEN=0.0.0.0:7800
EXPOSE 7700 7800
ENTRYPOINT ["/usr/local/bin/application"]
CMD ["node"]
