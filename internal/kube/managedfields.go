package kube

import (
	"bytes"
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/structured-merge-diff/v6/fieldpath"
)

// fieldOwnership is an entry of managedFields, with its field set parsed.
type fieldOwnership struct {
	metav1.ManagedFieldsEntry
	fields *fieldpath.Set
}

// isSameManager compares the fields by which the API server identifies an entry.
func (o fieldOwnership) isSameManager(other fieldOwnership) bool {
	return o.Manager == other.Manager && o.Operation == other.Operation && o.Subresource == other.Subresource &&
		(o.Operation == metav1.ManagedFieldsOperationApply || o.APIVersion == other.APIVersion)
}

// mergeManagedFields gives each field the managers of the version that its value comes from. Server-side apply removes
// only what its manager owns, so a live finalizer without its live entry could never be removed.
func (d *Document) mergeManagedFields(source, live *Object) {
	livePaths := fieldpath.NewSet()
	for _, liveField := range liveMetadataFields {
		livePaths.Insert(fieldpath.MakePathOrDie(fieldMetadata.Name, liveField.Name))
	}
	for _, name := range counterAnnotations {
		livePaths.Insert(fieldpath.MakePathOrDie(fieldMetadata.Name, fieldAnnotations.Name, name))
	}
	livePaths.Insert(fieldpath.MakePathOrDie(d.Status.Name))
	merged := d.parseManagedFields(source)
	for index := range merged {
		merged[index].fields = merged[index].fields.RecursiveDifference(livePaths)
	}
	for _, ownership := range d.parseManagedFields(live) {
		ownership.fields = ownership.fields.Difference(ownership.fields.RecursiveDifference(livePaths))
		index := slices.IndexFunc(merged, ownership.isSameManager)
		if index < 0 {
			merged = append(merged, ownership)
		} else {
			merged[index].fields = merged[index].fields.Union(ownership.fields)
		}
	}
	d.setManagedFields(merged)
}

// setManagedFields omits the ownerships without fields.
func (d *Document) setManagedFields(ownerships []fieldOwnership) {
	var values [][]byte
	for _, ownership := range ownerships {
		if !ownership.fields.Empty() {
			encoded, err := ownership.fields.ToJSON()
			d.recordError(err)
			ownership.FieldsV1 = metav1.NewFieldsV1(string(encoded))
			values = append(values, d.EncodeValue(fieldManagedFields, &ownership.ManagedFieldsEntry))
		}
	}
	d.Metadata.SetField(fieldManagedFields, values)
}

func (d *Document) parseManagedFields(object *Object) (parsed []fieldOwnership) {
	for _, entry := range object.Metadata.GetManagedFields() {
		fields := fieldpath.NewSet()
		if entry.FieldsV1 != nil {
			d.recordError(fields.FromJSON(bytes.NewReader(entry.FieldsV1.GetRawBytes())))
		}
		parsed = append(parsed, fieldOwnership{entry, fields})
	}
	return parsed
}
