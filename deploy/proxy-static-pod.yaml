# Add to /etc/kubernetes/manifests on a kubeadm control plane node, with the image and the members' addresses
# (10.0.0.x). Then give that node's API server --etcd-servers=https://127.0.0.1:23790.
apiVersion: v1
kind: Pod
metadata:
  name: revstore-proxy
  namespace: kube-system
  labels:
    component: revstore-proxy
    tier: control-plane
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  securityContext:
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: proxy
      image: revstore:latest
      imagePullPolicy: IfNotPresent
      command:
        - revstore
        - proxy
        - --endpoints=https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379
        - --cacert=/etc/kubernetes/pki/etcd/ca.crt
        - --cert=/etc/kubernetes/pki/etcd/healthcheck-client.crt
        - --key=/etc/kubernetes/pki/etcd/healthcheck-client.key
        - --data-dir=/var/cache/revstore-proxy
        - --listen-client-urls=https://127.0.0.1:23790
        - --listen-metrics-urls=http://127.0.0.1:23810
        - --cert-file=/etc/kubernetes/pki/etcd/server.crt
        - --key-file=/etc/kubernetes/pki/etcd/server.key
        - --trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --watch-progress-notify-interval=5s
      resources:
        requests: {cpu: 500m, memory: 1Gi}
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 23810, path: /livez}
        periodSeconds: 10
        timeoutSeconds: 15
        failureThreshold: 8
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 23810, path: /readyz}
        periodSeconds: 1
        timeoutSeconds: 15
        failureThreshold: 3
      volumeMounts:
        - {name: ranges, mountPath: /var/cache/revstore-proxy}
        - {name: etcd-certs, mountPath: /etc/kubernetes/pki/etcd, readOnly: true}
  volumes:
    - name: ranges
      emptyDir: {}
    - name: etcd-certs
      hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}
