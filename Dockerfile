# docker build -t whatif . && docker run --rm --network host whatif demo

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN make dist

FROM debian:bookworm-slim
RUN --mount=from=build,source=/source/target/dist,target=/dist \
    apt-get update && apt-get install --yes --no-install-recommends /dist/*.deb && rm -r /var/lib/apt/lists && \
    install -d -o whatif -m 700 /var/lib/whatif
USER whatif
WORKDIR /var/lib/whatif
VOLUME /var/lib/whatif
ENTRYPOINT ["whatif"]
