"""The differences from Qdrant 1.18 that `docs/compatibility.md` lists under "Payload values"."""

import operator
import re
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from filter_cases import Case, JsonObject

COMPARISONS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
METERS_PER_DEGREE = 111_000
ORDERED_INDEXES = {"integer", "float", "datetime"}


@dataclass(frozen=True)
class Difference:
    protocol: str
    index_name: str
    case: Case
    # A point id, a facet value, or `None` if a server returned an error.
    subject: Any
    payload: JsonObject | None
    qdrant: Any
    liveshard: Any
    # Whether the point matches each of `case.operand_indexes` alone. Both servers agree on these.
    operand_matches: list[bool]

    def list_values(self) -> list[Any]:
        """Returns the values that the request read in the payload, with arrays flattened."""
        body = self.case.body
        key = body.get("key") or (body.get("is_empty") or body.get("is_null") or {}).get("key", "")
        values: list[Any] = [self.payload]
        for step in re.findall(r"\[\d*]|\w+", f"a[].{key}" if self.case.kind == "nested" else key):
            if step.startswith("["):
                part = slice(None) if step == "[]" else slice(int(step[1]), int(step[1]) + 1)
                values = [item for value in values if type(value) is list for item in value[part]]
            else:
                values = [value[step] for value in values if type(value) is dict and step in value]
        return [item for value in values for item in (value if type(value) is list else [value])]

    def has_value(self, is_selected: Callable[[Any], bool]) -> bool:
        return any(map(is_selected, self.list_values()))

    def has_test(self, *names: str) -> bool:
        """Whether one of `names` is the kind of the case, its condition, or its `match` operand."""
        body = self.case.body
        return not {self.case.kind, *body, *body.get("match", {})}.isdisjoint(names)

    def has_datetime_range(self) -> bool:
        return any(type(bound) is str for bound in self.case.body.get("range", {}).values())

    def has_number_range(self) -> bool:
        return self.has_test("range") and not self.has_datetime_range()


def is_uuid(value: object) -> bool:
    try:
        return isinstance(value, str) and bool(uuid.UUID(value))
    except ValueError:
        return False


def is_int64(value: object) -> bool:
    return type(value) is int and value < 2**63


def is_large_number(value: object) -> bool:
    return isinstance(value, int | float) and abs(value) >= 2**53


def is_exact_range(difference: Difference) -> bool:
    """Python compares integers and floats exactly. A gRPC bound is a float."""
    if not difference.has_number_range():
        return False

    def is_in_range(value: object) -> bool:
        return (type(value) is int or type(value) is float) and all(
            COMPARISONS[name](value, float(bound) if difference.protocol == "grpc" else bound)
            for name, bound in difference.case.body["range"].items()
        )

    return bool(difference.liveshard) == difference.has_value(is_in_range)


def is_condition_on_other_index(difference: Difference) -> bool:
    if difference.has_datetime_range():
        return difference.index_name in {"integer", "float"}
    if difference.has_number_range():
        return difference.index_name == "datetime"
    operand = difference.case.body.get("match", {}).get("value")
    return difference.index_name in ORDERED_INDEXES and is_uuid(operand)


def is_except_on_other_type(difference: Difference) -> bool:
    type_tests: dict[str, Callable[[Any], bool]] = {
        "keyword": lambda value: type(value) is str,
        "integer": is_int64,
        "uuid": is_uuid,
    }
    return (
        difference.has_test("except")
        and difference.qdrant is None
        and difference.index_name in type_tests
        and not all(map(type_tests[difference.index_name], difference.list_values()))
    )


def is_formula_on_other_type(difference: Difference) -> bool:
    if not difference.has_test("formula") or difference.index_name == "none":
        return False
    values, formula = difference.list_values(), difference.case.body["formula"]
    if "datetime_key" in formula:
        index_names = {"datetime"}
    elif "geo_distance" in formula:
        index_names = {"geo"}
    else:
        index_names = {"float", "integer"} if all(map(is_int64, values)) else {"float"}
    return len(values) > 1 or difference.index_name not in index_names


def is_integral_float(difference: Difference) -> bool:
    return difference.has_test("value", "any", "except", "groups") and difference.has_value(
        lambda value: type(value) is float and value.is_integer() and abs(value) <= 2**53
    )


def is_number_outside_integer_index(difference: Difference) -> bool:
    if difference.has_test("facet"):
        return is_large_number(difference.subject) and (difference.qdrant or 0) > (
            difference.liveshard or 0
        )
    return (
        difference.has_test("groups")
        or (difference.index_name == "integer" and not difference.has_test("range"))
    ) and difference.has_value(lambda value: is_large_number(value) and not is_int64(value))


def is_repeated_point(difference: Difference) -> bool:
    return (
        difference.has_test("order_by")
        and difference.qdrant is not None
        and set(difference.qdrant) < set(difference.liveshard or [])
    )


def is_nested_text_in_several_strings(difference: Difference) -> bool:
    return (
        difference.has_test("nested")
        and difference.has_test("text")
        and difference.qdrant is None
        and sum(type(value) is str for value in difference.list_values()) > 1
    )


def is_distance_to_array(difference: Difference) -> bool:
    return (
        "geo_distance" in difference.case.body.get("formula", {})
        and "rejected" in (difference.qdrant, difference.liveshard)
        and len(difference.list_values()) > 1
    )


def is_rounded_start(difference: Difference) -> bool:
    start = difference.case.body.get("start_from", 0)
    return is_large_number(start) and difference.has_value(
        lambda value: (
            is_large_number(value) and float(value) == max(-(2.0**63), min(float(start), 2.0**63))
        )
    )


def has_nanoseconds(difference: Difference) -> bool:
    text = str([difference.case.body, difference.list_values()])
    return (
        difference.has_datetime_range()
        and (difference.index_name != "datetime" or difference.has_test("nested"))
        and re.search(r":\d+\.\d{7}", text) is not None
    )


def is_uuid_spelling(difference: Difference) -> bool:
    operand = difference.case.body.get("match", {})
    has_other_operand = not all(map(is_uuid, operand.get("any", operand.get("except", []))))
    return (
        difference.index_name == "uuid"
        and (difference.has_test("nested", "groups") or has_other_operand)
        and difference.has_value(is_uuid)
    )


def is_changed_in_later_qdrant(difference: Difference) -> bool:
    if difference.has_test("text", "text_any", "phrase"):
        return not difference.index_name.startswith("text")
    if difference.has_test("is_null"):
        return None in difference.list_values()
    bounds = difference.case.body.get("values_count")
    return (
        bounds is not None
        and all(COMPARISONS[name](0, bound) for name, bound in bounds.items())
        and difference.qdrant is None
        and (difference.has_test("nested") or not difference.list_values())
    )


def is_empty_nested_element(difference: Difference) -> bool:
    return (
        difference.has_test("nested")
        and difference.has_test("is_empty")
        and difference.index_name != "none"
        and difference.qdrant is None
    )


def has_several_tests(difference: Difference) -> bool:
    return difference.has_test("match") and difference.has_test("range", "values_count")


def is_empty_min_should(difference: Difference) -> bool:
    return bool(difference.case.body.get("min_should", {}).get("conditions") == [])


def has_invalid_coordinates(difference: Difference) -> bool:
    return difference.has_test(
        "geo_radius", "geo_bounding_box", "geo_polygon"
    ) and difference.has_value(
        lambda value: type(value) is dict and type(value.get("lon")) is int and value["lon"] > 180
    )


def is_circle_around_pole(difference: Difference) -> bool:
    circle = difference.case.body.get("geo_radius")
    return (
        circle is not None
        and difference.index_name == "geo"
        and difference.qdrant is None
        and abs(circle["center"]["lat"]) + circle["radius"] / METERS_PER_DEGREE >= 90
    )


def is_group_beside_null(difference: Difference) -> bool:
    return (
        difference.has_test("groups") and not difference.qdrant and None in difference.list_values()
    )


def evaluate_clauses(body: JsonObject, operand_matches: Iterator[bool]) -> bool:
    """Every generated `min_should` requires all its conditions."""
    if body.keys().isdisjoint(["must", "should", "must_not", "min_should"]):
        return next(operand_matches)
    is_match = True
    for name, clause in body.items():
        conditions = clause["conditions"] if name == "min_should" else clause
        matches = [evaluate_clauses(condition, operand_matches) for condition in conditions]
        is_match &= {"should": any(matches), "must_not": not any(matches)}.get(name, all(matches))
    return is_match


def is_range_inconsistent_in_qdrant(difference: Difference) -> bool:
    return (
        difference.has_test("clauses")
        and difference.index_name in ORDERED_INDEXES
        and "range" in str(difference.case.body)
        and evaluate_clauses(difference.case.body, iter(difference.operand_matches))
        == bool(difference.liveshard)
    )


RULES: dict[str, Callable[[Difference], bool]] = {
    "a condition on an index of another type": is_condition_on_other_index,
    "a number range that Qdrant rounds": is_exact_range,
    "match.except on a value of another type than the index": is_except_on_other_type,
    "a formula on a value of another type than the index": is_formula_on_other_type,
    "1 equals 1.0": is_integral_float,
    "a float above 2^53, or an integer above 2^63 - 1": is_number_outside_integer_index,
    "a start_from that Qdrant rounds": is_rounded_start,
    "order_by on consecutive values of one point": is_repeated_point,
    "match.text on several strings inside nested": is_nested_text_in_several_strings,
    "geo_distance to an array": is_distance_to_array,
    "nanoseconds": has_nanoseconds,
    "a UUID that Qdrant compares as written despite its index": is_uuid_spelling,
    "behavior of Qdrant 1.21": is_changed_in_later_qdrant,
    "is_empty inside nested": is_empty_nested_element,
    "several tests in one condition": has_several_tests,
    "min_should without conditions": is_empty_min_should,
    "invalid coordinates": has_invalid_coordinates,
    "a circle around a pole": is_circle_around_pole,
    "a group key beside a null": is_group_beside_null,
    "a range whose result in Qdrant depends on its clause": is_range_inconsistent_in_qdrant,
}


def classify_difference(difference: Difference) -> str | None:
    """Returns the description of the first rule that explains `difference`."""
    if difference.subject is None and not difference.has_test("formula"):
        return None
    return next((name for name, applies_to in RULES.items() if applies_to(difference)), None)
