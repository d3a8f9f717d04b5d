"""B15, "A time passes without a zone": under a schema or a required call, the grammar forces the model to invent a zone.

pydantic writes the formats date-time and time for local times too. The validation was taught that, but the grammar was not, and
the list of spellings that a grammar forbids does not have this one. So a local 09:00 comes back as another instant, and a
NaiveDatetime can never be parsed.
--control gives the field no format."""
from lib import *


def check():
    def case(form, value):
        schema = fields(at=STRING if CONTROL else dict(type="string", format=form))
        return QWEN3, '{"at": "' + value + '¦"}', dict(response_format=dict(type="json_schema", json_schema=dict(name="s", schema=schema)))

    meant = {"date-time": "2027-01-07T09:00:00", "time": "09:00:00"}
    got = replies(**{form: case(form, value) for form, value in meant.items()})
    assert all(status == 200 for status, _, _ in got.values()), got
    wrong = {meant[form]: json.loads(text)["at"] for form, (_, text, _) in got.items() if json.loads(text)["at"] != meant[form]}
    return bool(wrong), f"these local times were changed: {wrong}"


main(check)
