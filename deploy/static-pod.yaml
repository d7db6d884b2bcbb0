# Replaces /etc/kubernetes/manifests/etcd.yaml on a kubeadm control plane node. Set the registry, the name (cp1) and the
# addresses (10.0.0.x). kubeadm finds the members by this pod's name, labels and annotation, so keep those.
apiVersion: v1
kind: Pod
metadata:
  name: etcd
  namespace: kube-system
  labels:
    component: etcd
    tier: control-plane
  annotations:
    kubeadm.kubernetes.io/etcd.advertise-client-urls: https://10.0.0.1:2379
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  securityContext:
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: etcd
      # Keep the tag a version above those of etcd and of kubeadm.yaml: "kubeadm upgrade" then leaves this file alone.
      image: registry.example/revstore/etcd:100.0.0
      imagePullPolicy: IfNotPresent
      command:
        - etcd
        - --name=cp1
        - --data-dir=/var/lib/revstore
        - --listen-client-urls=https://127.0.0.1:2379,https://10.0.0.1:2379
        - --advertise-client-urls=https://10.0.0.1:2379
        - --listen-peer-urls=https://10.0.0.1:2380
        - --initial-advertise-peer-urls=https://10.0.0.1:2380
        - --listen-metrics-urls=http://127.0.0.1:2381
        - --initial-cluster=cp1=https://10.0.0.1:2380,cp2=https://10.0.0.2:2380,cp3=https://10.0.0.3:2380
        - --cert-file=/etc/kubernetes/pki/etcd/server.crt
        - --key-file=/etc/kubernetes/pki/etcd/server.key
        - --trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --client-cert-auth=true
        - --peer-cert-file=/etc/kubernetes/pki/etcd/peer.crt
        - --peer-key-file=/etc/kubernetes/pki/etcd/peer.key
        - --peer-trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --peer-client-cert-auth=true
        # Before "etcdctl auth enable", add --peer-cert-allowed-cn=cp1,cp2,cp3, because clients have the same authority.
        - --watch-progress-notify-interval=5s
        - --history-retention=1h
      resources:
        requests: {cpu: 500m, memory: 1Gi}
      # /livez also passes while the member waits for its peers or catches up, when a restart would only delay it.
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /livez}
        periodSeconds: 10
        timeoutSeconds: 15
        failureThreshold: 8
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /readyz}
        periodSeconds: 1
        timeoutSeconds: 15
        failureThreshold: 3
      volumeMounts:
        - {name: etcd-data, mountPath: /var/lib/revstore}
        # Writable, as in kubeadm's manifest: the member records its peers here, to find them after a loss of its disk.
        - {name: etcd-certs, mountPath: /etc/kubernetes/pki/etcd}
  volumes:
    - name: etcd-data
      hostPath: {path: /var/lib/revstore, type: DirectoryOrCreate}
    - name: etcd-certs
      hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}
