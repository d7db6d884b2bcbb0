package kinds

import (
	"maps"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
)

// combineResources applies combine to a copy of each quantity in first and its counterpart in second. An absent one is
// zero.
func combineResources(
	first, second corev1.ResourceList,
	combine func(*resource.Quantity, resource.Quantity),
) corev1.ResourceList {
	result := corev1.ResourceList{}
	maps.Copy(result, first)
	for name, operand := range second {
		quantity := result[name].DeepCopy()
		combine(&quantity, operand)
		result[name] = quantity
	}
	return result
}

// AddResources returns the sum for each resource name.
func AddResources(first, second corev1.ResourceList) corev1.ResourceList {
	return combineResources(first, second, (*resource.Quantity).Add)
}

// SubtractResources returns the difference for each resource name.
func SubtractResources(minuend, subtrahend corev1.ResourceList) corev1.ResourceList {
	return combineResources(minuend, subtrahend, (*resource.Quantity).Sub)
}

func computeMaxResources(first, second corev1.ResourceList) corev1.ResourceList {
	return combineResources(first, second, func(quantity *resource.Quantity, other resource.Quantity) {
		if quantity.Cmp(other) < 0 {
			*quantity = other
		}
	})
}

// SelectPositiveResources returns the positive quantities of list whose names are keys of selection.
func SelectPositiveResources(list, selection corev1.ResourceList) corev1.ResourceList {
	result := maps.Clone(list)
	maps.DeleteFunc(result, func(name corev1.ResourceName, quantity resource.Quantity) bool {
		_, isSelected := selection[name]
		return !isSelected || quantity.Sign() <= 0
	})
	return result
}
