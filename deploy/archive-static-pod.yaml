# For /etc/kubernetes/manifests on one or two control plane nodes. Set the registry, the addresses, the bucket and the public
# key, and put the bucket's credentials into /etc/revstore/aws-credentials, in the format of Amazon's tools.
apiVersion: v1
kind: Pod
metadata:
  name: revstore-archive
  namespace: kube-system
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  securityContext:
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: archive
      image: registry.example/revstore/etcd:100.0.0
      imagePullPolicy: IfNotPresent
      command:
        - revctl
        - archive
        - run
        - --to=s3://backups/cluster-1
        - --encrypt-to=age1REPLACE
        - --keep=30d
        - --metrics-address=127.0.0.1:2383
        - --endpoints=https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379
        - --cacert=/etc/kubernetes/pki/etcd/ca.crt
        - --cert=/etc/kubernetes/pki/etcd/healthcheck-client.crt
        - --key=/etc/kubernetes/pki/etcd/healthcheck-client.key
      env:
        - {name: AWS_SHARED_CREDENTIALS_FILE, value: /etc/revstore/aws-credentials}
      resources:
        requests: {cpu: 100m, memory: 512Mi}
      volumeMounts:
        - {name: etcd-certs, mountPath: /etc/kubernetes/pki/etcd, readOnly: true}
        - {name: credentials, mountPath: /etc/revstore/aws-credentials, readOnly: true}
  volumes:
    - name: etcd-certs
      hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}
    - name: credentials
      hostPath: {path: /etc/revstore/aws-credentials, type: File}
