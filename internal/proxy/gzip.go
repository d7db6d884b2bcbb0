package proxy

import _ "google.golang.org/grpc/encoding/gzip" // Makes the upstream connections advertise gzip.
