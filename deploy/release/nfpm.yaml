# The Debian package. The script "build" sets the variables.
name: revstore
arch: ${ARCHITECTURE}
version: ${VERSION}
section: database
maintainer: revstore developers
description: Replicated key-value store with the etcd v3 API that keeps an hour of history
homepage: https://github.com/voskar-cloud/revstore
license: Apache-2.0
depends: [passwd]
contents:
  - {src: "${WORK_DIRECTORY}/${ARCHITECTURE}/*", dst: /usr/bin/, expand: true}
  - {src: "${WORK_DIRECTORY}/units/*", dst: /usr/lib/systemd/system/, expand: true}
  - {src: ../revstore.env, dst: /etc/revstore/revstore.env, type: config|noreplace}
  - {src: ../*.yaml, dst: /usr/share/revstore/}
  - {src: ../*.json, dst: /usr/share/revstore/}
  - {src: ../../LICENSE, dst: /usr/share/doc/revstore/copyright}
scripts:
  postinstall: postinstall
