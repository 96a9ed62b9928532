package policy

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

const mainRef = "refs/heads/main"

var (
	alice = User{Name: "alice", Groups: []string{"art", "leads"}}
	bob   = User{Name: "bob", Groups: []string{"art"}}
	carol = User{Name: "carol", Groups: []string{"leads"}}
)

// compileRules numbers rules from 1.
func compileRules(t require.TestingT, rules ...api.Rule) *Policy {
	normalized := make([]api.Rule, len(rules))
	for index, rule := range rules {
		var err error
		normalized[index], err = Normalize(rule)
		require.NoError(t, err)
		normalized[index].ID = uint64(index + 1)
	}
	return Compile(normalized)
}

func getRuleID(denial *Denial) uint64 {
	if denial == nil {
		return 0
	}
	return denial.Rule.ID
}

func TestRefRulesLimitTheirActionsToTheAllowedUsers(t *testing.T) {
	rules := compileRules(t,
		api.Rule{Ref: "refs/heads/release/*", Allow: []string{"Leads"}},
		api.Rule{Ref: "refs/heads/release/*", Actions: []api.RefAction{"force", "delete"}},
		api.Rule{Ref: mainRef, Actions: []api.RefAction{"push"}, Allow: []string{"bob", "carol"}},
		api.Rule{Ref: "refs/tags/v*.*-final", Actions: []api.RefAction{"create"}, Allow: []string{"carol"}},
	)
	for _, row := range []struct {
		user           User
		action         api.RefAction
		ref            string
		expectedRuleID uint64
	}{
		{alice, "create", "refs/heads/release/1", 0},
		{alice, "push", "refs/heads/release/1", 0},
		{alice, "force", "refs/heads/release/1", 2},
		{alice, "delete", "refs/heads/release/1", 2},
		{bob, "create", "refs/heads/release/1", 1},
		{bob, "push", "refs/heads/release/1/hotfix", 1},
		{bob, "create", "refs/heads/Release/1", 1},
		{bob, "create", "refs/heads/releases", 0},
		{bob, "create", "refs/tags/release/1", 0},
		{bob, "push", mainRef, 0},
		{alice, "push", mainRef, 3},
		{alice, "force", mainRef, 3},
		{alice, "create", mainRef, 0},
		{alice, "push", mainRef + "2", 0},
		{alice, "create", "refs/tags/v1.2-final", 4},
		{alice, "create", "refs/tags/v1-final", 0},
		{carol, "create", "refs/tags/v1.2-final", 0},
	} {
		assert.Equal(t, row.expectedRuleID, getRuleID(rules.Decide(Request{User: row.user, Action: row.action, Ref: row.ref})), "%+v", row)
	}
	assert.Nil(t, rules.Decide(Request{User: bob, Action: ActionLock, Ref: "refs/heads/release/1", Path: "a.png"}), "a ref rule limits no lock")
}

func TestPathRulesMatchEverySpellingAndSidecars(t *testing.T) {
	for _, row := range []struct {
		pattern             string
		matches, mismatches []string
	}{
		{"Maps/**", []string{"Maps/a.umap", "MAPS/x/y.umap", `maps\a.umap`, "Maps.meta", "Maps"}, []string{"Maps2/a", "Old/Maps/a"}},
		{"Maps/*", []string{"Maps/a.umap", "Maps/x/y.umap"}, []string{"Old/Maps/a"}},
		{`.\Content\Maps\`, []string{"content/maps/a.umap"}, []string{"Content/a"}},
		{"Maps", []string{"Maps/a", "Old/Maps/a", "Old/maps.meta"}, []string{"Bitmaps/a"}},
		{"/Maps", []string{"Maps/a"}, []string{"Old/Maps/a"}},
		{"*.png", []string{"a.PNG", "x/a.png.meta", "x/a.png.import", "x/a.png.uid"}, []string{"a.png.json", "a.jpg"}},
		{"Art/*.png", []string{"art/a.png"}, []string{"art/x/a.png"}},
		{"Art/**/Hero[0-9].*", []string{"art/hero1.fbx", "art/x/y/HERO2.png"}, []string{"art/heroX.fbx"}},
		{"**/Secret/**", []string{"secret/a", "x/Secret/y/a"}, []string{"x/secrets/a"}},
		{"Caf\u00e9/Stra\u00dfe.png", []string{"CAFE\u0301/STRASSE.png"}, []string{"cafe/strasse.png"}},
		{"\u13a0\uab71/*.png", []string{"\uab70\u13a1/a.png", "\u13a0\u13a1/a.png"}, []string{"\u13a0/a.png"}},
		{"**", []string{"a", "x/a"}, nil},
		{"/**", []string{"a", "x/a"}, nil},
	} {
		rules := compileRules(t, api.Rule{Ref: "refs/heads/*", Path: row.pattern, Allow: []string{"leads"}})
		for _, path := range slices.Concat(row.matches, row.mismatches) {
			for _, action := range []api.RefAction{ActionLock, ActionChange, ActionRetract} {
				request := Request{User: bob, Action: action, Ref: mainRef, Path: path}
				assert.Equal(t, slices.Contains(row.matches, path), rules.Decide(request) != nil, "pattern %q, path %q", row.pattern, path)
				request.User = alice
				assert.Nil(t, rules.Decide(request))
			}
		}
	}
}

func TestAChangeFromATrunkIsExemptOnlyFromTheRulesOfThatTrunk(t *testing.T) {
	rules := compileRules(t, api.Rule{Ref: "refs/heads/*", Path: "Maps"}, api.Rule{Ref: "refs/heads/release/*", Path: "Maps"})
	request := Request{User: bob, Action: ActionChange, Ref: "refs/heads/feature", Path: "Maps/a", SourceRef: mainRef}
	assert.Nil(t, rules.Decide(request))
	request.Ref = "refs/heads/release/1"
	assert.EqualValues(t, 2, getRuleID(rules.Decide(request)))
}

func TestTheNewestStatusThatCountsDecides(t *testing.T) {
	rules := compileRules(t,
		api.Rule{Ref: mainRef, RequiredStatuses: []string{"Build"}},
		api.Rule{Ref: mainRef, RequiredStatuses: []string{"review"}, StatusAuthors: []string{"leads"}, ExcludesPusher: true},
	)
	built, approved := Status{"build", api.StatusSuccess, bob}, Status{"review", api.StatusSuccess, carol}
	for name, row := range map[string]struct {
		statuses       []Status
		expectedRuleID uint64
		expectedCode   api.Code
	}{
		"none":                       {nil, 1, api.CodeStatusPending},
		"all":                        {[]Status{built, approved}, 0, ""},
		"restarted":                  {[]Status{built, approved, {"build", api.StatusPending, carol}}, 1, api.CodeStatusPending},
		"failure before success":     {[]Status{{"build", api.StatusFailure, carol}, built, approved}, 0, ""},
		"failure beside missing":     {[]Status{{"review", api.StatusFailure, carol}}, 2, api.CodeStatusFailed},
		"approved by the pusher":     {[]Status{built, {"review", api.StatusSuccess, alice}}, 2, api.CodeStatusPending},
		"approved outside the group": {[]Status{built, {"review", api.StatusSuccess, bob}}, 2, api.CodeStatusPending},
		"failure outside the group":  {[]Status{built, approved, {"review", api.StatusFailure, bob}}, 0, ""},
	} {
		request := Request{User: alice, Action: api.RefActionPush, Ref: mainRef, Statuses: row.statuses}
		denial := rules.Decide(request)
		assert.Equal(t, row.expectedRuleID, getRuleID(denial), name)
		if denial != nil {
			assert.Equal(t, row.expectedCode, rules.Explain(denial, request, oid.ID{1}).Code, name)
		}
	}
	assert.Nil(t, rules.Decide(Request{User: alice, Action: api.RefActionDelete, Ref: mainRef}))
}

func TestARefusalNamesTheRuleAndWhoIsAllowed(t *testing.T) {
	rules := compileRules(t, api.Rule{Ref: mainRef, Path: "Maps/**", Allow: []string{"leads", "dave"}})
	request := Request{User: bob, Action: ActionLock, Ref: mainRef, Path: "Maps/Harbor.umap"}
	refusal := rules.Explain(rules.Decide(request), request, oid.Zero)
	firstLine, _, _ := strings.Cut(refusal.Message, "\n")
	assert.Equal(t, "bob may not lock Maps/Harbor.umap on branch main: rule 1 (refs/heads/main, path Maps/**) allows only dave, leads.", firstLine)
	assert.EqualValues(t, 1, refusal.RuleID)
}

func TestNormalizeRefusesARuleThatCannotHaveItsApparentEffect(t *testing.T) {
	for _, rule := range []api.Rule{
		{}, {Ref: "main"}, {Ref: "refs/heads/v?"}, {Ref: "refs/heads/[ab]"}, {Ref: "refs/heads/"}, {Ref: "refs/for/main"},
		{Ref: "refs/" + strings.Repeat("a", MaxPatternLength)},
		{Ref: mainRef, Path: " "}, {Ref: mainRef, Path: "/"}, {Ref: mainRef, Path: "a["}, {Ref: mainRef, Path: "!a"},
		{Ref: mainRef, Path: "a//b"}, {Ref: mainRef, Path: "../a"}, {Ref: mainRef, Path: "a\nb"}, {Ref: "refs/tags/*", Path: "a"},
		{Ref: mainRef, Path: "a", Actions: []api.RefAction{"push"}}, {Ref: mainRef, Actions: []api.RefAction{"lock"}},
		{Ref: mainRef, Path: "Maps/[ÉE]*"},
		{Ref: mainRef, ExcludesPusher: true}, {Ref: mainRef, RequiredStatuses: []string{""}},
		{Ref: mainRef, RequiredStatuses: []string{"build"}, Actions: []api.RefAction{"delete"}},
		{Ref: mainRef, Allow: make([]string, MaxListLength+1)},
	} {
		_, err := Normalize(rule)
		assert.Contains(t, []api.Code{api.CodeInvalid, api.CodeTooLarge}, api.GetCode(err), "%+v", rule)
	}
}

func TestRefPatternsMatchLikeRegularExpressions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern, name := "refs/"+rapid.StringMatching(`[ab/*]{0,7}`).Draw(t, "pattern"), "refs/"+rapid.StringMatching(`[ab/]{0,7}`).Draw(t, "name")
		expected := regexp.MustCompile("^" + strings.ReplaceAll(pattern, "*", ".*") + "$").MatchString(name)
		require.Equal(t, expected, Compile([]api.Rule{{Ref: pattern}}).Decide(Request{Action: api.RefActionPush, Ref: name}) != nil)
	})
}

func TestTheDirectoryIndexFindsEveryMatchingRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var rules []api.Rule
		for _, pattern := range rapid.SliceOfN(rapid.StringMatching(`/?(a|B|\*|\*\*|a\*)(/(a|B|\*|\*\*|\?)){0,3}`), 1, 5).Draw(t, "patterns") {
			rules = append(rules, api.Rule{Ref: mainRef, Path: pattern})
		}
		compiled, path := compileRules(t, rules...), rapid.StringMatching(`(a|b|ab)(/(A|b|ab)){0,4}`).Draw(t, "path")
		isMatched := false
		for _, indexed := range compiled.pathRules {
			isMatched = isMatched || slices.ContainsFunc(indexed, func(candidate *rule) bool { return candidate.glob.MatchKey(foldName(path)) })
		}
		require.Equal(t, isMatched, compiled.Decide(Request{Action: ActionLock, Ref: mainRef, Path: path}) != nil)
	})
}

// BenchmarkDecide has 1,000 rules that all match the ref and allow the user, so that none ends the decision early.
func BenchmarkDecide(b *testing.B) {
	for name, format := range map[string]string{
		"directories": "Content/Area#/**", "unanchored": "*.ext#", "all-matching": "**/*.uasset", "shared-literal": "**/Environment/**/*_[x#]",
	} {
		rules := make([]api.Rule, 1000)
		for index := range rules {
			pattern := strings.ReplaceAll(format, "#", strconv.Itoa(index))
			rules[index] = api.Rule{Ref: "refs/heads/*", Path: pattern, Allow: []string{"art"}}
		}
		compiled := compileRules(b, rules...)
		request := Request{User: bob, Action: ActionLock, Ref: mainRef, Path: "Content/Area7/Environment/Props/Harbor/Crate_01.uasset"}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Nil(b, compiled.Decide(request))
			}
		})
	}
}
