/* Conventions of all models.
 *
 * Every process is a loop of atomic steps over global variables. There are no channels: a request
 * that was once sent can be received at any later time, any number of times or never, which covers
 * loss, delay, duplication and reordering. `hidden` variables are temporaries of one d_step.
 */

#define REPLICA_COUNT 6
#define QUORUM 4

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define POSITION(epoch, index) (8 * (epoch) + (index))
#define EPOCH_OF(position) ((position) / 8)
#define IMPLIES(premise, conclusion) (!(premise) || (conclusion))

/* -DREMOVED_RULE=<name> removes one rule. Each model declares its rule names as an mtype. */
mtype = { NO_RULE };
#ifndef REMOVED_RULE
#define REMOVED_RULE NO_RULE
#endif
#define REMOVED(rule) (REMOVED_RULE == rule)

/* Asserts `condition`. `property` is a hidden byte, so that the verifier's report names it. */
#define REQUIRE(property, condition) property = (condition); assert(property)

/* Prints `label` the first time that `condition` holds. The runner requires the labels of each
 * case, so that no property holds vacuously. */
#define COVER(label, condition)                                               \
  if                                                                          \
  :: (condition) ->                                                           \
     c_code { static int is_printed; if (!is_printed) puts("covered " #label); is_printed = 1; } \
  :: else                                                                     \
  fi

/* Symmetry reduction. All that is known about a replica, including which of its replies were
 * counted, is in its array element, and its process has no state between steps. Sorting the
 * elements from `first` on therefore maps equivalent states to one. */
c_code {
  static size_t element_size;
  static int compare_elements(const void* left, const void* right) {
    return memcmp(left, right, element_size);
  }
}
#define SORT_REPLICAS(array, first)                                              \
  c_code {                                                                       \
    element_size = sizeof(now.array[0]);                                         \
    qsort(now.array + first, sizeof now.array / element_size - first, element_size, \
          compare_elements);                                                     \
  }

/* Of equal sorted elements, only the first needs to take a step. `index` is a C expression.
 * Spin takes `name(` in a c_expr for a side effect, hence the parentheses around memcmp. */
#define DIFFERS_FROM_PREVIOUS(array, first, index) \
  c_expr { index < first + 1 || (memcmp)(now.array + index - 1, now.array + index, sizeof now.array[0]) }
