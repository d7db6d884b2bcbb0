# The etcd section of kubeadm's configuration. Pass it to "kubeadm init", or in an existing cluster replace that section
# with "kubectl -n kube-system edit configmap kubeadm-config". Set the registry.
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
etcd:
  local:
    # kubeadm appends "/etcd".
    imageRepository: registry.example/revstore
    # "kubeadm upgrade" replaces a manifest unless its tag is a higher version than this one or, without one, than
    # etcd's. So this tag is above etcd's versions, and below that of static-pod.yaml.
    imageTag: 100.0.0-kubeadm
    dataDir: /var/lib/revstore
