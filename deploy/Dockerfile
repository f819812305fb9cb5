# An image of a package, with each release that it has. Its root can be read-only.
#
#     deploy/package
#     docker build --file deploy/Dockerfile --tag tidewater:0.7.0 target/package
#
# The base needs a C library that is no older than that of the host which built the package.
ARG BASE=debian:trixie-slim

FROM ${BASE} AS package
COPY tidewater_*.deb /package.deb
RUN dpkg-deb --extract /package.deb /unpacked

FROM ${BASE}
COPY --from=package /unpacked/usr /usr
RUN install -d -o 7400 -g 7400 -m 700 /var/lib/tidewater
USER 7400:7400
VOLUME /var/lib/tidewater
# A volume's own root may be another user's, so the bank's folder lies within it.
ENV TIDEWATER_FOLDER=/var/lib/tidewater/bank
EXPOSE 7400/udp
ENTRYPOINT ["/usr/bin/tidewater"]
CMD ["--json", "node"]
