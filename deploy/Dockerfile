# From the repository root: docker build --file deploy/Dockerfile --tag revstore .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY api api
COPY client client
COPY cmd cmd
COPY deploy deploy
COPY internal internal
COPY rewind rewind
# kubeadm's manifest runs the command "etcd".
RUN CGO_ENABLED=0 go build -trimpath -o /output/ ./cmd/revstore ./cmd/revctl && ln -s revstore /output/etcd
RUN CGO_ENABLED=0 go -C rewind build -trimpath -o /output/ ./cmd/rewind-apiserver

# The user is root, as in etcd's image, because kubeadm's keys are readable only by root.
FROM scratch
COPY --from=build /output/ /usr/local/bin/
# An archiver verifies S3's certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
ENV PATH=/usr/local/bin
EXPOSE 2379 2380
ENTRYPOINT ["revstore"]
