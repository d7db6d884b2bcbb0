package kinds

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// CRDs are stored as JSON.
var (
	fieldAcceptedNames = kube.Field{Name: "acceptedNames"}
	fieldCategories    = kube.Field{Name: "categories"}
)

// unseenCategory is in no CRD's spec.names.
const unseenCategory = "revctl-unseen"

type acceptedNames struct {
	Categories []string `json:"categories"`
}

func getAcceptedNames(definition *kube.Entry) *acceptedNames {
	return kube.ConvertEntry[struct {
		Status struct {
			AcceptedNames *acceptedNames `json:"acceptedNames"`
		} `json:"status"`
	}](definition).Status.AcceptedNames
}

// requestNameCheck adds unseenCategory to status.acceptedNames of a CRD. An API server removes it when the CRD has
// reached the cache from which it serves.
func (*Evaluation) requestNameCheck(step *plan.Step, recreated *kube.Document) {
	names := getAcceptedNames(step.Source)
	if names != nil && recreated.Envelope == nil &&
		!AwaitsNameCheck(step.Source) {
		status := recreated.OpenMessage(recreated.Body, recreated.Status)
		edited := recreated.OpenMessage(status, fieldAcceptedNames)
		edited.SetField(fieldCategories, [][]byte{recreated.EncodeJSON(append(names.Categories, unseenCategory))})
		recreated.SetMessage(status, fieldAcceptedNames, edited)
		recreated.SetMessage(recreated.Body, recreated.Status, status)
	}
}

// AwaitsNameCheck reports whether definition is a recreated CRD that no API server has seen.
func AwaitsNameCheck(definition *kube.Entry) bool {
	names := getAcceptedNames(definition)
	return names != nil && slices.Contains(names.Categories, unseenCategory)
}
