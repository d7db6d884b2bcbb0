package revctl

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

// choiceRecord is a question that the history cannot answer.
type choiceRecord struct {
	keyRecord
	Kind    plan.ChoiceKind `json:"kind"`
	Reason  string          `json:"reason"`
	Answers []answerRecord  `json:"answers"`
}

type answerRecord struct {
	// Flags are the arguments that give this answer.
	Flags  []string `json:"flags"`
	Effect string   `json:"effect"`
	// updateRequest has the effect of Flags. It is nil if they need a value from the operator.
	updateRequest func(*kube.Request)
}

func isChoice(action kube.Action) bool { return action == kube.ActionChoice }

// newChoiceRecord describes the choice of step. prefix is the --etcd-prefix under which names resolve.
func newChoiceRecord(step *plan.Step, prefix string) choiceRecord {
	choice, name := step.Choice, strings.TrimPrefix(step.Ref.Namespace+"/"+step.Ref.String(), "/")
	// The name of a Namespace or CRD would also exclude its content.
	if step.Ref.Prefix != prefix || step.Ref.HasContent() {
		name = step.Key
	}
	record := choiceRecord{keyRecord: newKeyRecord(step.Key, step.Ref), Kind: choice.Kind, Reason: choice.Reason}
	addAnswer := func(effect string, updateRequest func(*kube.Request), flags ...string) {
		record.Answers = append(record.Answers, answerRecord{flags, effect, updateRequest})
	}
	for _, revision := range choice.Revisions {
		addAnswer(fmt.Sprintf("writes the object and the value of revision %d", revision),
			func(request *kube.Request) { request.Includes[step.Key] = revision },
			"--include", fmt.Sprintf("%s@%d", name, revision))
	}
	if choice.IsUnchecked {
		addAnswer("recreates every such Secret", func(request *kube.Request) { request.AllowUnchecked = true },
			"--allow-unchecked")
	}
	if choice.IsAboutWork() {
		addAnswer("runs that work again", func(request *kube.Request) { request.RepeatWork = true }, "--repeat-work")
		addAnswer("keeps the recorded result", func(request *kube.Request) { request.KeepOutcome = true },
			"--keep-outcome")
	}
	if choice.Kind == plan.ChoiceUnreadable {
		addAnswer("reads its owners", nil, "--encryption-config", "FILE")
		addAnswer("accepts that it may be lost", func(request *kube.Request) { request.AllowUnchecked = true },
			"--allow-unchecked")
	}
	if !step.IsNamed {
		addAnswer("writes nothing to this name", func(request *kube.Request) {
			request.Filter.ExcludedKeys = append(request.Filter.ExcludedKeys, step.Key)
		}, "--exclude", name)
	}
	return record
}

// formatQuestion lists the answers, with numbers from 1 if isNumbered.
func (r choiceRecord) formatQuestion(isNumbered bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Choice for %s: %s\n", escapeLine(strings.TrimPrefix(r.Namespace+"/"+r.Object, "/")),
		escapeLine(r.Reason))
	for index, answer := range r.Answers {
		text.WriteString("  ")
		if isNumbered {
			fmt.Fprintf(&text, "%d) ", index+1)
		}
		fmt.Fprintf(&text, "%s  %s\n", formatCommand(answer.Flags), answer.Effect)
	}
	return text.String()
}

// planWithAnswers plans request. On a terminal, it asks each open choice, adds the answer to request, and plans again.
func (a *app) planWithAnswers(ctx context.Context, request *kube.Request) (*apply.Plan, error) {
	input, isFile := a.stdin.(*os.File)
	isInteractive := isFile && term.IsTerminal(int(input.Fd())) && !a.isConfirmed && a.format == formatTable
	for {
		planned, err := apply.PlanRestore(ctx, a.store, *request, time.Now)
		if err != nil || !isInteractive {
			return planned, err
		}
		choices := planned.ListSteps(isChoice)
		if len(choices) == 0 {
			return planned, nil
		}
		answer, err := a.askChoice(ctx, newChoiceRecord(choices[0], a.store.Prefix), len(choices))
		if err != nil || answer == nil {
			return planned, err
		}
		answer.updateRequest(request)
		a.printNote("Continuing with %s.", formatCommand(answer.Flags))
		a.selectEndpoints(ctx) // A member may have failed during the wait.
	}
}

// askChoice returns nil if the operator gives no answer.
func (a *app) askChoice(ctx context.Context, choice choiceRecord, openCount int) (*answerRecord, error) {
	choice.Answers = slices.DeleteFunc(choice.Answers,
		func(answer answerRecord) bool { return answer.updateRequest == nil })
	for {
		line, err := a.readAnswer(ctx, fmt.Sprintf("%sEnter 1 to %d, or nothing to list the plan and its %s: ",
			choice.formatQuestion(true), len(choice.Answers), formatCount(openCount, "open choice")))
		if line = strings.TrimSpace(line); err != nil || line == "" {
			return nil, err
		}
		number, err := strconv.Atoi(strings.TrimSuffix(line, ")"))
		if err == nil && number >= 1 &&
			number <= len(choice.Answers) {
			return &choice.Answers[number-1], nil
		}
		a.printNote("%q is not the number of an answer.", line)
	}
}

// resolveIncludes returns the revision of each key in the arguments of --include, which are lists that commas separate.
func (a *app) resolveIncludes(
	ctx context.Context,
	selected *target,
	lists []string,
	namespace string,
) (map[string]int64, error) {
	if selected.ref.Path == kube.PathNamespaces {
		namespace = selected.ref.Name
	}
	revisions := map[string]int64{}
	for _, list := range lists {
		for text := range strings.SplitSeq(list, ",") {
			key, revision, err := a.resolveInclude(ctx, strings.TrimSpace(text), namespace)
			switch other, isRepeated := revisions[key]; {
			case err != nil:
			case isRepeated && other != revision:
				err = fmt.Errorf("that name is also included at revision %d", other)
			case selected.filter.MatchesExclusion(key):
				err = errors.New("that name is also excluded")
			}
			if err != nil {
				return nil, fmt.Errorf("--include %q: %w", text, err)
			}
			revisions[key] = revision
		}
	}
	return revisions, nil
}

func (a *app) resolveInclude(ctx context.Context, text, namespace string) (key string, revision int64, err error) {
	index := strings.LastIndex(text, "@")
	if index <= 0 || index == len(text)-1 || !strings.Contains(text[:index], "/") {
		return "", 0, errors.New("expected [NAMESPACE/]TYPE/NAME@REVISION or /KEY@REVISION")
	}
	if key = text[:index]; !strings.HasPrefix(key, "/") {
		if strings.Count(key, "/") > 1 {
			namespace, key, _ = strings.Cut(key, "/")
		}
		name := scan.Name{Namespace: strings.ToLower(namespace)}
		name.Type, name.Object, _ = strings.Cut(key, "/")
		selection, _, err := a.store.Resolve(ctx, name)
		if err != nil {
			return "", 0, err
		}
		key = selection.Keys.Key
	}
	if revision, err = a.resolveRevision(ctx, "the revision", text[index+1:]); err != nil {
		return "", 0, err
	}
	found, _, err := a.readKey(ctx, key, revision)
	if err == nil && found == nil {
		err = fmt.Errorf("%s did not exist at revision %d", key, revision)
	}
	return key, revision, err
}
