package lockjson

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"causal.example/causal/api"
)

// The generator finds the fields by reflection, so a field that is added to these types fails the test until it is encoded.
func TestResultEqualsThatOfReflection(t *testing.T) {
	texts := rapid.OneOf(rapid.String(), rapid.StringMatching(`[a-z/&<"\\]{0,3}`), rapid.Just("Caf\xe9"))
	times := rapid.Map(rapid.Int64Range(0, 1<<61), func(nanoseconds int64) time.Time { return time.Unix(0, nanoseconds).UTC() })
	config := rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[string](): texts.AsAny(), reflect.TypeFor[time.Time](): times.AsAny(),
	}}
	values := rapid.OneOf(rapid.MakeCustom[*api.Lock](config).AsAny(), rapid.MakeCustom[api.LockList](config).AsAny(),
		rapid.MakeCustom[api.ReleaseReply](config).AsAny(), rapid.Just(api.ReleaseReply{}).AsAny())
	rapid.Check(t, func(rt *rapid.T) {
		value := values.Draw(rt, "value")
		expected, err := appendByReflection([]byte("prefix"), value)
		require.NoError(rt, err)
		actual, err := Append([]byte("prefix"), value)
		require.NoError(rt, err)
		require.Equal(rt, string(expected), string(actual))
	})
}
